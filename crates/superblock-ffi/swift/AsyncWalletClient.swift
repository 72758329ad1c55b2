import Foundation

@usableFromInline let defaultTimeoutMs: UInt32 = 45000

/// The calls of `client` as `async` functions. A cancelled task's call throws `CancellationError`.
public struct AsyncWalletClient: Sendable {
  /// The client that makes the calls.
  public let client: WalletClient

  /// Wraps `client`.
  public init(_ client: WalletClient) {
    self.client = client
  }

  /// See `WalletClient.sync`.
  public func sync(timeoutMs: UInt32 = defaultTimeoutMs) async throws -> SyncResult {
    try await runCall { try client.sync(timeoutMs: timeoutMs, cancellation: $0) }
  }

  /// See `WalletClient.getStoredTip`.
  public func getStoredTip() async throws -> StoredTip? {
    try await runCall { _ in try client.getStoredTip() }
  }

  /// See `WalletClient.importPeerList`.
  public func importPeerList(peerList: Data) async throws -> Bool {
    try await runCall { try client.importPeerList(peerList: peerList, cancellation: $0) }
  }

  /// See `WalletClient.send`. A cancelled first attempt returns its result, and so does a cancelled send with `saveError`.
  public func send(
    transaction: Data, timeoutMs: UInt32 = defaultTimeoutMs, isFirstAttempt: Bool = false
  ) async throws -> SendResult {
    try await runCall {
      try client.send(transaction: transaction, timeoutMs: timeoutMs, cancellation: $0, isFirstAttempt: isFirstAttempt)
    }
  }

  /// See `WalletClient.listSends`.
  public func listSends() async throws -> [SentPayment] {
    try await runCall { _ in try client.listSends() }
  }

  /// See `WalletClient.withdrawSend`.
  public func withdrawSend(transactionId: String) async throws -> SentPayment? {
    try await runCall { _ in try client.withdrawSend(transactionId: transactionId) }
  }

  /// See `WalletClient.resumeSend`.
  public func resumeSend(transaction: Data) async throws -> SentPayment {
    try await runCall { _ in try client.resumeSend(transaction: transaction) }
  }

  /// See `WalletClient.confirm`.
  public func confirm(transactionId: String, timeoutMs: UInt32 = defaultTimeoutMs) async throws -> PaymentResult {
    try await runCall { try client.confirm(transactionId: transactionId, timeoutMs: timeoutMs, cancellation: $0) }
  }

  /// See `WalletClient.confirmMany`.
  public func confirmMany(
    transactionIds: [String], timeoutMs: UInt32 = defaultTimeoutMs
  ) async throws -> PaymentsResult {
    try await runCall { try client.confirmMany(transactionIds: transactionIds, timeoutMs: timeoutMs, cancellation: $0) }
  }

  /// See `WalletClient.checkBlocks`.
  public func checkBlocks(blocks: [BlockId], timeoutMs: UInt32 = defaultTimeoutMs) async throws -> BlocksResult {
    try await runCall { try client.checkBlocks(blocks: blocks, timeoutMs: timeoutMs, cancellation: $0) }
  }
}

extension Follower: AsyncSequence {
  /// Yields the updates until the task is cancelled.
  public struct AsyncIterator: AsyncIteratorProtocol {
    let follower: Follower

    /// Waits for the next update.
    public func next() async throws -> FollowUpdate? {
      try await runCall { [follower] in try follower.waitForUpdate(cancellation: $0) }
    }
  }

  /// Each update goes to one iterator.
  public func makeAsyncIterator() -> AsyncIterator {
    AsyncIterator(follower: self)
  }
}

/// Runs `call` on its own thread, because a thread of the cooperative pool must not block.
private func runCall<T: Sendable>(_ call: @escaping @Sendable (Cancellation) throws -> T) async throws -> T {
  let cancellation = Cancellation()
  do {
    return try await withTaskCancellationHandler {
      try await withCheckedThrowingContinuation { continuation in
        let thread = Thread { continuation.resume(with: Result { try call(cancellation) }) }
        // Rust's default. Apple's is 512 KiB.
        thread.stackSize = 2 << 20
        thread.start()
      }
    } onCancel: {
      cancellation.cancel()
    }
  } catch WalletError.Cancelled {
    throw CancellationError()
  }
}
