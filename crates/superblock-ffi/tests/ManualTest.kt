// Runs the worker of docs/wallet.md, with mocks of Android's classes and of the app's functions.

import kotlinx.coroutines.runBlocking
import superblock.SentPayment
import superblock.WalletClient

class Context

class WorkerParameters

abstract class CoroutineWorker(
    val context: Context,
    val parameters: WorkerParameters,
) {
    object Result {
        fun success() = this
    }

    abstract suspend fun doWork(): Result
}

lateinit var networkPath: String
lateinit var statePath: String

fun showSends(sends: List<SentPayment>) = println(sends.map { it.status })

fun scheduleRefreshAfter(delayMs: ULong) = println("refresh after $delayMs ms")

fun main(arguments: Array<String>) {
    networkPath = arguments[0]
    statePath = arguments[1]
    WalletClient(networkPath, statePath).use { it.send("pay 5".toByteArray()) }
    runBlocking { RefreshWorker(Context(), WorkerParameters()).doWork() }
}
