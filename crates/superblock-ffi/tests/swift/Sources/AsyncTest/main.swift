// Makes each async call, and cancels a call and a follower. The network must mine.
// Arguments: NETWORK_FILE STATE_FILE SILENT_PEER

import Foundation
import Superblock

final class SignallingListener: ProgressListener {
  let (events, continuation) = AsyncStream<Phase>.makeStream()

  func onProgress(progress: SyncProgress) {
    continuation.yield(progress.phase)
  }
}

func checkCancellation<T>(of task: Task<T, Error>) async {
  task.cancel()
  let result = await task.result
  guard case .failure(is CancellationError) = result else { fatalError("expected CancellationError, got \(result)") }
}

let arguments = CommandLine.arguments
let network = try Data(contentsOf: URL(fileURLWithPath: arguments[1]))
let wallet = AsyncWalletClient(try WalletClient.fromNetworkBytes(network: network, statePath: arguments[2]))

let transaction = Data("pay from Swift".utf8)
let sent = try await wallet.send(transaction: transaction)
precondition(sent.id == computeTransactionId(transaction: transaction) && sent.acceptedPeerCount > 0, "\(sent)")

let follower = Follower(client: wallet.client, intervalMs: 100)
try follower.watchPayment(transactionId: sent.id)
let update = try await follower.first { @Sendable in !$0.events.isEmpty }!
precondition(update.events.map { [$0.id, $0.kind] } == [[sent.id, "confirmed"]], "\(update)")

let block = update.events[0].block
let synced = try await wallet.sync()
precondition(synced.verified!.tip.height >= block.height, "\(synced)")
let payment = try await wallet.confirm(transactionId: sent.id)
precondition(payment.confirmation?.block.hash == block.hash, "\(payment)")
let many = try await wallet.confirmMany(transactionIds: [String(repeating: "0", count: 64), sent.id])
precondition(many.payments.map(\.status) == [.notFound, .confirmed], "\(many)")
let checked = try await wallet.checkBlocks(blocks: [block, BlockId(height: 1, hash: block.hash)])
precondition(checked.blocks.map(\.status) == [.onChain, .orphaned], "\(checked)")

precondition(sent.status == .pending && update.sync.sends.map(\.status) == [.confirmed], "\(update)")
precondition(update.sync.peers.map(\.outcome) == ["agreed"], "\(update)")
let withdrawn = try await wallet.withdrawSend(transactionId: sent.id)
let remaining = try await wallet.listSends()
precondition(withdrawn?.block == block && remaining.isEmpty, "\(remaining)")
let lateSend = try await wallet.send(transaction: transaction)
let resumed = try await wallet.resumeSend(transaction: transaction)
let withdrawnAgain = try await wallet.withdrawSend(transactionId: sent.id)
precondition(lateSend.isWithdrawn && withdrawnAgain == resumed, "\(lateSend)")
let (lastSync, storedTip) = try await (wallet.sync(), wallet.getStoredTip())
precondition(storedTip!.tip == lastSync.verified?.tip, "\(lastSync)")
precondition(!lastSync.isAttested && lastSync.excludedPeers.isEmpty, "\(lastSync)")
let imported = await Task { try await wallet.importPeerList(peerList: Data()) }.result
guard case .failure(WalletError.NetworkFile) = imported else { fatalError("expected NetworkFile, got \(imported)") }

// A task that is cancelled at any time either gets its update, or leaves it for the next wait.
for index in 0..<100 {
  let statePath = "\(arguments[2]).\(index)"
  try Data("corrupt".utf8).write(to: URL(fileURLWithPath: statePath))
  let follower = Follower(client: try WalletClient(networkPath: arguments[1], statePath: statePath), intervalMs: 100)
  try follower.watchPayment(transactionId: sent.id)
  let task = Task { try await follower.makeAsyncIterator().next() }
  try await Task.sleep(nanoseconds: UInt64(index) * 300_000)
  task.cancel()
  let update = try await (try? task.value) ?? follower.waitForUpdate()
  precondition(update.events.map(\.kind) == ["confirmed"] && update.sync.stateRecovery != nil, "\(update)")
}

let restoredPath = "\(arguments[2]).restored"
let sender = try WalletClient(networkPath: arguments[1], statePath: restoredPath)
let unsent = try await AsyncWalletClient(sender).send(transaction: Data([2]), timeoutMs: 0, isFirstAttempt: true)
_ = try sender.sync()
let olderState = try Data(contentsOf: URL(fileURLWithPath: restoredPath))
let accepted = try sender.send(transaction: Data([2]))
try olderState.write(to: URL(fileURLWithPath: restoredPath))
let repeated = try await AsyncWalletClient(WalletClient(networkPath: arguments[1], statePath: restoredPath))
  .send(transaction: Data([2]), timeoutMs: 0)
precondition([unsent, accepted, repeated].map(\.status) == [.notSent, .pending, .unknown], "\(repeated)")

let listener = SignallingListener()
let options = WalletOptions(peers: [arguments[3]], progressListener: listener)
let stalledClient = try WalletClient(networkPath: arguments[1], statePath: arguments[2], options: options)
let call = Task { try await AsyncWalletClient(stalledClient).sync() }
_ = await listener.events.first { @Sendable in $0 == .connecting }
await checkCancellation(of: call)
await checkCancellation(of: Task { for try await _ in follower {} })

let cancelledTransaction = Data("cancelled in Swift".utf8)
await checkCancellation(
  of: Task {
    withUnsafeCurrentTask { $0?.cancel() }
    return try await AsyncWalletClient(stalledClient).send(transaction: cancelledTransaction)
  })
let stored = try stalledClient.listSends()
precondition(stored.map(\.id) == [computeTransactionId(transaction: cancelledTransaction)], "\(stored)")
precondition(stored[0].status == .unknown, "\(stored)")

try Data("corrupt".utf8).write(to: URL(fileURLWithPath: arguments[2]))
let listed = Result { try stalledClient.listSends() }
guard case .failure(WalletError.StateFile) = listed else { fatalError("expected StateFile, got \(listed)") }
print("passed")
