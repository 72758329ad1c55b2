// Kotlin's side of measure_payments.py. Arguments: confirm|follow NETWORK_FILE STATE_FILE ID...

import kotlinx.coroutines.runBlocking
import superblock.AsyncWalletClient
import superblock.Follower
import superblock.WalletClient
import superblock.asFlow
import kotlin.time.measureTimedValue

fun main(arguments: Array<String>) =
    runBlocking {
        val (mode, networkPath, statePath) = arguments
        val ids = arguments.drop(3)
        val client = WalletClient(networkPath, statePath)
        if (mode == "confirm") {
            while (readlnOrNull() != null) {
                val (result, duration) = measureTimedValue { AsyncWalletClient(client).confirmMany(ids) }
                println("${result.payments.count { it.confirmation != null }} ${duration.inWholeMicroseconds / 1e6}")
            }
        } else {
            val follower = Follower(client)
            ids.forEach { follower.watchPayment(it) }
            follower.asFlow().collect { (sync) -> println(sync.verified?.tip?.height ?: 0) }
        }
    }
