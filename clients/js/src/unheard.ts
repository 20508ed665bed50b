// The calls that have failed while nobody awaited them. Each is logged once nobody can, or else at the close.

export class Unheard {
  readonly #failures = new Set<{ text: string }>();
  readonly #unreachable = new FinalizationRegistry<{ text: string }>((failure) => {
    // A break fails many at once.
    if (this.#failures.delete(failure) && this.#due.push(failure.text) === 1) setTimeout(() => this.#log());
  });
  readonly #due: string[] = [];
  #isClosed = false;

  /** Returns what to call if the program hears of it after all. */
  add(reply: object, method: string, error: unknown): () => void {
    // An error's stack would keep the reply.
    const failure = { text: `${JSON.stringify(method)}: ${JSON.stringify(String(error))}` };
    this.#failures.add(failure);
    if (this.#isClosed) setTimeout(() => this.close());
    else this.#unreachable.register(reply, failure);
    return () => this.#failures.delete(failure);
  }

  close(): void {
    this.#isClosed = true;
    for (const { text } of this.#failures) this.#due.push(text);
    this.#failures.clear();
    this.#log();
  }

  #log(): void {
    const [first, count] = [this.#due[0], this.#due.splice(0).length];
    if (count === 1) console.error('grano: a call that nobody awaited has failed:', first);
    if (count > 1) console.error(`grano: ${count} calls that nobody awaited have failed, such as`, first);
  }
}
