// Swift's side of measure_payments.py. Arguments: sync|send|confirm|follow NETWORK_FILE STATE_FILE ID...

import Foundation
import Superblock

func printLine(_ line: String) {
  FileHandle.standardOutput.write(Data("\(line)\n".utf8))
}

let arguments = CommandLine.arguments
let ids = Array(arguments.dropFirst(4))
let client = try WalletClient(networkPath: arguments[2], statePath: arguments[3])
if arguments[1] != "follow" {
  let asyncClient = AsyncWalletClient(client)
  while let line = readLine() {
    let start = Date()
    let successCount =
      switch arguments[1] {
      case "sync": try await asyncClient.sync().verified == nil ? 0 : 1
      case "send": Int(try await asyncClient.send(transaction: Data(line.utf8)).acceptedPeerCount)
      default: try await asyncClient.confirmMany(transactionIds: ids).payments.compactMap(\.confirmation).count
      }
    printLine("\(successCount) \(Date().timeIntervalSince(start))")
  }
} else {
  let follower = Follower(client: client)
  try ids.forEach { try follower.watchPayment(transactionId: $0) }
  for try await update in follower {
    printLine("\(update.sync.verified?.tip.height ?? 0)")
  }
}
