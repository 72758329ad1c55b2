// Prints the verified tip and a payment's confirmations.
// Arguments: NETWORK_FILE STATE_FILE TRANSACTION_ID

let arguments = CommandLine.arguments
let client = try WalletClient(networkPath: arguments[1], statePath: arguments[2])

switch try client.sync().outcome {
case .verified(let tip, _, _, _): print("tip \(tip.hash) at height \(tip.height)")
case .undecided(_, let message, _): print("cannot decide: \(message)")
}

if let confirmation = try client.confirm(transactionId: arguments[3]).confirmation {
  print("\(confirmation.confirmationCount) confirmations")
} else {
  print("unconfirmed")
}
