// A browser opens six connections to one address, for all of its tabs together, and each answer holds one.
// So answers share five places, and the sixth is left for the gateway's state and for keeping conversations.

const PLACES = 5;

// Waits for a place, and gives the function that leaves it. `setQueued` is told while other tabs have them all.
export async function takePlace(signal, setQueued) {
  // Browsers give locks only to pages on loopback or https.
  if (!navigator.locks) return null;
  setQueued((await navigator.locks.query()).held.length >= PLACES);
  return new Promise((resolve, reject) => {
    let placed = false;
    const hold = () => {
      if (placed) return null;
      placed = true;
      setQueued(false);
      return new Promise((leave) => resolve(leave));
    };
    for (let place = 0; place < PLACES; place++) navigator.locks.request(`answer ${place}`, { signal }, hold).catch(reject);
  });
}

// The `credentials` with which to fetch an answer. A browser keeps six more connections for requests that have none, so
// answers use those where there are no locks. A proxy in front of the gateway may need its cookie or password, though.
export async function credentialsOfAnswers(signal) {
  if (navigator.locks) return "same-origin";
  // Any refusal of this empty request that is the gateway's own shows that the very path is open.
  const trial = fetch("v1/chat/completions", { method: "POST", credentials: "omit", redirect: "manual", signal });
  const refusal = await trial.then((reply) => reply.json()).catch(() => null);
  return refusal?.error?.param !== undefined ? "omit" : "same-origin";
}
