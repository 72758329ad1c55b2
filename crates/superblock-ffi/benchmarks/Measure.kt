// Kotlin's side of measure_payments.py. Arguments: sync|send|confirm|follow NETWORK_FILE STATE_FILE ID...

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
        if (mode != "follow") {
            val asyncClient = AsyncWalletClient(client)
            for (line in generateSequence(::readlnOrNull)) {
                val (successCount, duration) =
                    measureTimedValue {
                        when (mode) {
                            "sync" -> listOfNotNull(asyncClient.sync().verified).size
                            "send" -> asyncClient.send(line.toByteArray()).acceptedPeerCount.toInt()
                            else -> asyncClient.confirmMany(ids).payments.count { it.confirmation != null }
                        }
                    }
                println("$successCount ${duration.inWholeMicroseconds / 1e6}")
            }
        } else {
            val follower = Follower(client)
            ids.forEach { follower.watchPayment(it) }
            follower.asFlow().collect { (sync) -> println(sync.verified?.tip?.height ?: 0) }
        }
    }
