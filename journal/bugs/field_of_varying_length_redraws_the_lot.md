# A short field whose length varies redrew the sharing lot

Status: fixed

**Script:** `field_of_varying_length_redraws_the_lot`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** A 6 KB system message named the open file, in 12 to 192 bytes. After 16 chats a stranger read the code of 21 in 64 users, not one in 16.

**Cause.** The lot is drawn for a min-hash, and each shingle was hashed with its place, so that a text which repeats itself has as many as any other. A field
that grew by 64 bytes moved every later shingle, and was a new draw.

**Fix.** For the lot, a shingle's repeats are numbered in place of that, which is the usual min-hash of a multiset.

**What failed.** We first did the same for the placing key. Of 100 texts that overlap at different offsets, only 73 then had keys of their own, though no two
can share a cache. So placing still goes by place. Texts that share a lot by mistake only expose fewer gateways.

**Tests.** In `tests/routing/test_redrawn_lots.py`, the case of a field of any length. Since [listed texts](../listed-texts.md) no text enters the lot, which ends what follows too.

**What was left.** Only a part's last 4 KB are hashed, so a field's share is of those. A field before them no longer counts at all.

The script then found the code for 14 of 128 pairs, and 9 without the field. Each new path has its own small chance of holding the least shingle, which adds up over 16 chats.
