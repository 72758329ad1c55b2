// Prints the verified tip and a payment's confirmations.
// Arguments: NETWORK_FILE STATE_FILE TRANSACTION_ID

import superblock.WalletClient

fun main(arguments: Array<String>) {
    val (networkPath, statePath, transactionId) = arguments
    WalletClient(networkPath, statePath).use { client ->
        val result = client.sync()
        val tip = result.verified?.tip ?: return println("cannot decide: ${result.undecided?.message}")
        println("tip ${tip.hash} at height ${tip.height}")

        val payment = client.confirm(transactionId)
        println(payment.confirmation?.let { "${it.confirmationCount} confirmations" } ?: payment.status)
    }
}
