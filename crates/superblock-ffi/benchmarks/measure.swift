// Swift's side of measure_payments.py. Arguments: confirm|follow NETWORK_FILE STATE_FILE ID...

import Foundation
import Superblock

func printLine(_ line: String) {
  FileHandle.standardOutput.write(Data("\(line)\n".utf8))
}

let arguments = CommandLine.arguments
let ids = Array(arguments.dropFirst(4))
let client = try WalletClient(networkPath: arguments[2], statePath: arguments[3])
if arguments[1] == "confirm" {
  while readLine() != nil {
    let start = Date()
    let payments = try await AsyncWalletClient(client).confirmMany(transactionIds: ids).payments
    printLine("\(payments.compactMap(\.confirmation).count) \(Date().timeIntervalSince(start))")
  }
} else {
  let follower = Follower(client: client)
  try ids.forEach { try follower.watchPayment(transactionId: $0) }
  for try await update in follower {
    printLine("\(update.sync.verified?.tip.height ?? 0)")
  }
}
