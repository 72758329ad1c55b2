// Prints the verified tip and a payment's confirmations.
// Arguments: NETWORK_FILE STATE_FILE TRANSACTION_ID

#if canImport(Superblock)
  import Superblock
#endif

let arguments = CommandLine.arguments
let client = try WalletClient(networkPath: arguments[1], statePath: arguments[2])

let result = try client.sync()
if let tip = result.verified?.tip {
  print("tip \(tip.hash) at height \(tip.height)")
} else if let undecided = result.undecided {
  print("cannot decide: \(undecided.message)")
}

let payment = try client.confirm(transactionId: arguments[3])
if let confirmation = payment.confirmation {
  print("\(confirmation.confirmationCount) confirmations")
} else {
  print(payment.status)
}
