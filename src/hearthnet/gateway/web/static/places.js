// A browser opens six connections to one address, for all of its tabs together, and each answer holds one.
// So answers share five places, and the sixth is left for the gateway's state and for keeping conversations.

const PLACES = 5;
const STALLED_MS = 3000;

const webLocks = {
  held: async () => (await navigator.locks.query()).held,
  request: (name, signal, hold) => navigator.locks.request(name, { signal }, hold),
};

// An empty database is a lock too: no tab can make it anew until the one that has it open closes it, or goes.
const databaseLocks = {
  held: () => indexedDB.databases(),
  async request(name, signal, hold) {
    for (let made = false; !made && !signal.aborted; ) {
      indexedDB.deleteDatabase(name);
      const opening = indexedDB.open(name);
      opening.onupgradeneeded = () => (made = true);
      await new Promise((onsuccess, onerror) => Object.assign(opening, { onsuccess, onerror }));
      if (made && !signal.aborted) await hold();
      opening.result.close();
    }
    indexedDB.deleteDatabase(name);
  },
};

// Browsers give Web Locks only to pages on loopback or https.
const locks = navigator.locks ? webLocks : databaseLocks;

// Waits for a place, and gives the function that leaves it. `setQueued` is told while other tabs have them all.
export async function takePlace(signal, setQueued) {
  try {
    const full = (await locks.held()).length >= PLACES;
    setQueued(full);
    // A request for a database can't be taken back, so a suspended tab can stall one that is free.
    const mayStall = locks === databaseLocks && !full;
    return await firstPlace(mayStall ? AbortSignal.any([signal, AbortSignal.timeout(STALLED_MS)]) : signal);
  } catch {
    signal.throwIfAborted();
    return null; // A browser whose storage fails still gets its answer.
  } finally {
    setQueued(false);
  }
}

function firstPlace(signal) {
  signal.throwIfAborted();
  return new Promise((resolve, reject) => {
    let settled = false;
    const hold = () => {
      if (settled) return null;
      settled = true;
      return new Promise((leave) => resolve(leave));
    };
    const giveUp = () => {
      settled = true;
      reject();
    };
    signal.addEventListener("abort", giveUp);
    for (let place = 0; place < PLACES; place++) locks.request(`answer ${place}`, signal, hold).catch(giveUp);
  });
}
