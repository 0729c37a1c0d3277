// A fragment's *slot* is its number in the mailbox: the `id` of the state that wrote it, and then its own number.
// So a page that has lost its state uses no slot again, and any slot says whose it is.

/** At the rate that relays allow, a page needs four days to write this many fragments. */
const NUMBERS = 2 ** 26;

/** As many as leave every slot a safe integer. */
export const STATE_IDS = 2 ** 27;

export const slotOf = (/** @type {number} */ id, /** @type {number} */ number) => id * NUMBERS + number;
export const writerOf = (/** @type {number} */ slot) => Math.floor(slot / NUMBERS);
export const numberOf = (/** @type {number} */ slot) => slot % NUMBERS;
