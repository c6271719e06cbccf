/* `sampler.sample`, in one scan of the logits. It takes the same steps in the same arithmetic, but for the
 * exponentials, whose last bits may differ from NumPy's. Where those could matter, it leaves the draw to NumPy.
 */
#include <math.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>

#define UNSURE -1
/* Sums of exponentials differ from NumPy's by under a tenth of this share. */
#define DOUBT 1e-5
/* Among more tokens than this, NumPy finds the `top_k` sooner. */
#define MANY 4096

/* `drawing.py` has these too, and says what they are. */
typedef struct {
    const float *logits;
    int size, best, finite, drawn;
    uint8_t fingerprint[PICKS];
    float peaks[CHUNKS];
} Row;

typedef struct {
    const float *table;
    const ptrdiff_t *loud, *picks;
    int start, loud_count, cut, top_k;
    float loudness, heat, floor;
    double top_p;
} Draw;

typedef struct {
    int id;
    float logit, score, mass;
} Token;

/* The tokens of a row that a mask allows, if there is one, and the first of the likeliest. */
typedef struct {
    const float *logits, *peaks;
    const uint8_t *mask;
    int size, best;
} Choices;

typedef union {
    float value;
    int32_t bits;
} Float;

/* A multiple of any processor's vectors. */
static int chunk_size(int size) { return (size / CHUNKS / 64 + 1) * 64; }

static int lesser(int a, int b) { return a < b ? a : b; }

/* Turns a float's bits into an integer of the same order, and back. Compilers vectorize only their maxima. */
static int32_t ordered(int32_t bits) { return bits ^ (bits >> 31 & INT32_MAX); }

void scan(Row *row) {
    const Float *logits = (const Float *)row->logits;
    int chunk = chunk_size(row->size), top = 0;
    int32_t largest = 0;
    for (int c = 0; c * chunk < row->size; c++) {
        int32_t peak = INT32_MIN;
        for (int i = c * chunk, end = lesser(i + chunk, row->size); i < end; i++) {
            int32_t key = ordered(logits[i].bits), magnitude = logits[i].bits & INT32_MAX;
            peak = key > peak ? key : peak;
            largest = magnitude > largest ? magnitude : largest;
        }
        row->peaks[c] = (Float){.bits = ordered(peak)}.value;
        if (row->peaks[c] > row->peaks[top]) top = c;
    }
    row->finite = isfinite((Float){.bits = largest}.value);
    row->best = top * chunk;
    while (row->logits[row->best] < row->peaks[top]) row->best++;
}

/* The mask's bits for the 32 tokens from `start`, which is a multiple of 32. */
static uint32_t allowed(const Choices *row, int start) {
    if (!row->mask) return UINT32_MAX;
    const uint8_t *bytes = row->mask + (start >> 3);
    return bytes[0] | bytes[1] << 8 | bytes[2] << 16 | (uint32_t)bytes[3] << 24;
}

static int allows(const Choices *row, int id) { return allowed(row, id - id % 32) >> id % 32 & 1; }

/* UNSURE if there is none. */
static int best_allowed(const Choices *row) {
    int chunk = chunk_size(row->size), best = UNSURE;
    float most = -INFINITY;
    for (int c = 0; c * chunk < row->size; c++)
        for (int i = c * chunk, end = lesser(i + chunk, row->size); i < end && row->peaks[c] > most; i += 32)
            for (uint32_t bits = allowed(row, i); bits; bits &= bits - 1) {
                int id = i + __builtin_ctz(bits);
                if (id < end && row->logits[id] > most) most = row->logits[best = id];
            }
    return best;
}

static Token token(const Choices *row, const Draw *draw, int id) {
    return (Token){id, row->logits[id], row->logits[id] + draw->heat * draw->table[draw->start + id], 0};
}

/* Lists the tokens whose logit is at least `least`, and returns their count. */
static int gather(const Choices *row, const Draw *draw, float least, Token *tokens) {
    int chunk = chunk_size(row->size), count = 0;
    for (int c = 0; c * chunk < row->size; c++) {
        if (row->peaks[c] < least) continue;
        for (int start = c * chunk; start < lesser((c + 1) * chunk, row->size); start += 32) {
            uint32_t found = 0, bits = allowed(row, start);
            if (!bits) continue;
            for (int i = 0, end = lesser(32, row->size - start); i < end; i++)
                found |= (uint32_t)(row->logits[start + i] >= least) << i;
            for (bits &= found; bits; bits &= bits - 1)
                tokens[count++] = token(row, draw, start + __builtin_ctz(bits));
        }
    }
    return count;
}

/* The least logit that `top_k` keeps, found a bit at a time. */
static float least_of_top(const Token *tokens, int count, int top_k) {
    int64_t found = INT32_MIN;
    for (int64_t bit = 1LL << 31; bit; bit >>= 1) {
        int reach = 0;
        for (int i = 0; i < count; i++) reach += ordered((Float){tokens[i].logit}.bits) >= found + bit;
        if (reach >= top_k) found += bit;
    }
    return (Float){.bits = ordered(found)}.value;
}

/* Sets the mass of each token that `top_k` and `min_p` keep, and returns the sum. Ties count up to `top_k`. */
static double weigh(const Choices *row, const Draw *draw, Token *tokens, int count) {
    int room = draw->top_k ? draw->top_k : count;
    float best = row->logits[row->best], least = count > room ? least_of_top(tokens, count, room) : -INFINITY;
    double total = 0;
    for (Token *each = tokens; each < tokens + count; each++)
        if (each->logit >= least && each->logit - best >= draw->floor) {
            total += each->mass = expf((each->logit - best) / draw->heat);
            room--;
        }
    return total + lesser(room, 0) * (double)expf((least - best) / draw->heat);
}

/* The first with the best score, of those whose logit is over `above`. */
static const Token *leader(const Token *tokens, int count, float above) {
    const Token *best = NULL;
    for (const Token *each = tokens; each < tokens + count; each++)
        if (each->logit > above && (!best || each->score > best->score)) best = each;
    return best;
}

/* Whether the cut-offs keep one of these tokens, or UNSURE. */
static int keeps(const Draw *draw, const Token *tokens, int count, double total, const Token *one) {
    if (!one->mass) return 0;
    double above = 0;
    for (int i = 0; i < count; i++) above += tokens[i].logit > one->logit ? tokens[i].mass : 0;
    return fabs(above / total - draw->top_p) < DOUBT ? UNSURE : above / total < draw->top_p;
}

/* How many of the table's loud places are before the window. */
static int first_loud(const Draw *draw) {
    int low = 0;
    for (int high = draw->loud_count; low < high;) {
        int middle = (low + high) / 2;
        if (draw->loud[middle] < draw->start) low = middle + 1;
        else high = middle;
    }
    return low;
}

static int choose(const Choices *row, const Draw *draw, Token *tokens) {
    float best = row->logits[row->best], quiet = draw->table[draw->start + row->best] - draw->loudness;
    int count = gather(row, draw, best + draw->heat * fminf(0, quiet), tokens);
    const Token *likely = leader(tokens, count, -INFINITY);
    if (!likely) return UNSURE;
    Token winner = *likely;
    for (int i = first_loud(draw); i < draw->loud_count && draw->loud[i] < draw->start + row->size; i++) {
        Token loud = token(row, draw, draw->loud[i] - draw->start);
        if (loud.score > winner.score && allows(row, loud.id)) winner = loud;
    }
    if (!draw->cut || winner.id == row->best) return winner.id;
    if (draw->top_k && count > MANY) return UNSURE;
    int kept = winner.id == likely->id ? keeps(draw, tokens, count, weigh(row, draw, tokens, count), likely) : 0;
    if (kept) return kept == UNSURE ? UNSURE : winner.id;

    /* If a leader is cut, so is every token that is no likelier. */
    count = gather(row, draw, best + draw->floor, tokens);
    if (draw->top_k && count > MANY) return UNSURE;
    double total = weigh(row, draw, tokens, count);
    for (float above = -INFINITY; (likely = leader(tokens, count, above)); above = likely->logit)
        if ((kept = keeps(draw, tokens, count, total, likely))) break;
    return kept == 1 ? likely->id : UNSURE;
}

int winner(const Row *row, const Draw *draw, const uint8_t *mask) {
    Choices choices = {row->logits, row->peaks, mask, row->size, row->best};
    if (!allows(&choices, row->best)) choices.best = best_allowed(&choices);
    if (!draw->heat || choices.best == UNSURE) return choices.best;
    Token *tokens = malloc(row->size * sizeof *tokens);
    int id = tokens ? choose(&choices, draw, tokens) : UNSURE;
    free(tokens);
    return id;
}

/* `evidence.fingerprint`. */
static void fingerprint(Row *row, const Draw *draw) {
    double mean = 0;
    for (int i = 0; i < PICKS; i++) mean += row->logits[draw->picks[i]] / (double)PICKS;
    for (int i = 0; i < PICKS; i++)
        row->fingerprint[i] = (int)fmod(nearbyint((row->logits[draw->picks[i]] - mean) * STEPS_PER_NAT), 256);
}

typedef struct {
    const float *logits;
    Row *rows;
    const Draw **draws;
    int count, size, next;
} Step;

static void take_rows(Step *step) {
    for (int i; (i = __atomic_fetch_add(&step->next, 1, __ATOMIC_RELAXED)) < step->count;) {
        Row *row = step->rows + i;
        row->logits = step->logits + (size_t)i * step->size;
        row->size = step->size;
        scan(row);
        row->drawn = row->finite && step->draws[i] ? winner(row, step->draws[i], NULL) : UNSURE;
        if (row->drawn != UNSURE) fingerprint(row, step->draws[i]);
    }
}

/* OpenMP's `GOMP_parallel`. */
typedef void Parallel(void (*work)(Step *), Step *step, unsigned threads, unsigned flags);

void scan_all(const float *logits, Row *rows, const Draw **draws, int count, int size, Parallel *parallel,
              int threads) {
    Step step = {logits, rows, draws, count, size, 0};
    if (parallel && count > 1) parallel(take_rows, &step, threads, 0);
    else take_rows(&step);
}
