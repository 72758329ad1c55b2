/** The cause of a {@link WalletError}. After `internal`, the module cannot be used until it is loaded again. */
export type WalletErrorCode = "network_file" | "invalid_argument" | "state" | "internal";

/** A mistake in the setup or in an argument. What nodes do never causes one: that is an undecided sync. */
export class WalletError extends Error {
  override readonly name = "WalletError";

  constructor(
    readonly code: WalletErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}
