// Prints the verified tip and a payment's confirmations.
// Arguments: NETWORK_FILE STATE_FILE TRANSACTION_ID

import superblock.SyncOutcome
import superblock.WalletClient

fun main(arguments: Array<String>) {
    val (networkPath, statePath, transactionId) = arguments
    WalletClient(networkPath, statePath).use { client ->
        when (val outcome = client.sync().outcome) {
            is SyncOutcome.Verified -> println("tip ${outcome.tip.hash} at height ${outcome.tip.height}")
            is SyncOutcome.Undecided -> println("cannot decide: ${outcome.message}")
        }
        val confirmation = client.confirm(transactionId).confirmation
        println(confirmation?.let { "${it.confirmationCount} confirmations" } ?: "unconfirmed")
    }
}
