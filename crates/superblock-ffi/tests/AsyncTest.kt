// Makes each suspending call, and cancels a call and a follower. The network must mine.
// Arguments: NETWORK_FILE STATE_FILE SILENT_PEER

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineDispatcher
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancel
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import superblock.AsyncWalletClient
import superblock.BlockId
import superblock.BlockStatus
import superblock.Follower
import superblock.PaymentStatus
import superblock.Phase
import superblock.ProgressListener
import superblock.SendStatus
import superblock.SyncProgress
import superblock.WalletClient
import superblock.WalletException
import superblock.WalletOptions
import superblock.asFlow
import superblock.computeTransactionId
import java.io.File
import kotlin.coroutines.CoroutineContext

private class SignallingListener : ProgressListener {
    val started = CompletableDeferred<Unit>()

    override fun onProgress(progress: SyncProgress) {
        if (progress.phase == Phase.CONNECTING) started.complete(Unit)
    }
}

private fun checkEqual(
    expected: Any?,
    actual: Any?,
) = check(expected == actual) { "expected $expected, got $actual" }

private suspend fun checkCalls(wallet: AsyncWalletClient) {
    val transaction = "pay from Kotlin".toByteArray()
    val sent = wallet.send(transaction)
    check(sent.id == computeTransactionId(transaction) && sent.acceptedPeerCount > 0u) { "$sent" }
    checkEqual(SendStatus.PENDING, sent.status)

    val update =
        Follower(wallet.client, intervalMs = 100u).use { follower ->
            follower.watchPayment(sent.id)
            follower.asFlow().first { it.events.isNotEmpty() }
        }
    checkEqual(listOf(sent.id to "confirmed"), update.events.map { it.id to it.kind })

    val block = update.events[0].block
    check(checkNotNull(wallet.sync().verified).tip.height >= block.height)
    val confirmation = checkNotNull(wallet.confirm(sent.id).confirmation)
    checkEqual(block.hash, confirmation.block.hash)
    val payments = wallet.confirmMany(listOf("00".repeat(32), sent.id)).payments
    checkEqual(listOf(PaymentStatus.NOT_FOUND, PaymentStatus.CONFIRMED), payments.map { it.status })
    val blocks = wallet.checkBlocks(listOf(block, BlockId(1u, block.hash))).blocks
    checkEqual(listOf(BlockStatus.ON_CHAIN, BlockStatus.ORPHANED), blocks.map { it.status })

    checkEqual(listOf(sent.id to SendStatus.CONFIRMED), update.sync.sends.map { it.id to it.status })
    checkEqual(listOf("agreed"), update.sync.peers.map { it.outcome })
    checkEqual(block, wallet.withdrawSend(sent.id)?.block)
    check(wallet.send(transaction).isWithdrawn && wallet.listSends().isEmpty())
    checkEqual(listOf(wallet.resumeSend(transaction)), wallet.listSends())
    wallet.withdrawSend(sent.id)
    check(runCatching { wallet.importPeerList(byteArrayOf()) }.exceptionOrNull() is WalletException.NetworkFile)
    checkEqual(false to listOf<String>(), update.sync.isAttested to update.sync.excludedPeers)
    checkEqual(wallet.sync().verified?.tip, checkNotNull(wallet.getStoredTip()).tip)
}

/** Cancels [call] after the library has returned, and before its coroutine resumes. */
private suspend fun cancelFinishedCall(call: suspend () -> Unit) =
    coroutineScope {
        val dispatcher =
            object : CoroutineDispatcher() {
                override fun dispatch(
                    context: CoroutineContext,
                    block: Runnable,
                ) {
                    this@coroutineScope.coroutineContext.cancelChildren()
                    Dispatchers.Default.dispatch(context, block)
                }
            }
        // The listener keeps the library from returning before the coroutine has suspended.
        synchronized(BlockingListener) {
            launch(dispatcher, CoroutineStart.UNDISPATCHED) {
                call()
                error("expected a cancellation")
            }
        }
    }

private object BlockingListener : ProgressListener {
    override fun onProgress(progress: SyncProgress) = synchronized(this) {}
}

private suspend fun checkDiscardedResults(
    networkPath: String,
    statePath: String,
) = WalletClient(networkPath, statePath, WalletOptions(progressListener = BlockingListener)).use { client ->
    val wallet = AsyncWalletClient(client)
    val id = computeTransactionId("pay from Kotlin".toByteArray())
    Follower(client, intervalMs = 100u).use { follower ->
        follower.watchPayment(id)
        cancelFinishedCall { follower.asFlow().first() }
        val update = follower.asFlow().first()
        checkEqual(listOf("confirmed"), update.events.map { it.kind })
    }
    val calls =
        listOf<suspend () -> Unit>(
            { wallet.sync() },
            { wallet.confirm(id) },
            { wallet.confirmMany(listOf(id)) },
            { wallet.checkBlocks(listOf()) },
        )
    for (call in calls) {
        File(statePath).writeText("corrupt")
        cancelFinishedCall(call)
        checkEqual(listOf(true, false), List(2) { wallet.sync().stateRecovery != null })
    }
}

private suspend fun checkRestoredState(
    networkPath: String,
    statePath: String,
) {
    WalletClient(networkPath, statePath).use { client ->
        checkEqual(SendStatus.NOT_SENT, AsyncWalletClient(client).send(byteArrayOf(2), timeoutMs = 0u, isFirstAttempt = true).status)
        client.sync()
        val olderState = File(statePath).readBytes()
        checkEqual(SendStatus.PENDING, client.send(byteArrayOf(2)).status)
        File(statePath).writeBytes(olderState)
    }
    val result = WalletClient(networkPath, statePath).use { AsyncWalletClient(it).send(byteArrayOf(2), timeoutMs = 0u) }
    checkEqual(SendStatus.UNKNOWN, result.status)
}

/** Like Android's `Dispatchers.Main.immediate`, `Dispatchers.Unconfined` defers the coroutines that its own resume. */
private suspend fun checkWithdrawalAfterCancellation(client: WalletClient) =
    withContext(Dispatchers.Unconfined) {
        repeat(100) { index ->
            val transaction = "withdrawn in Kotlin $index".toByteArray()
            val id = computeTransactionId(transaction)
            val job = launch(start = CoroutineStart.UNDISPATCHED) { AsyncWalletClient(client).send(transaction) }
            job.cancel()
            client.withdrawSend(id)
            job.join()
            check(client.listSends().none { it.id == id }) { "W43: the withdrawn send $index is stored" }
        }
    }

fun main(arguments: Array<String>) =
    runBlocking {
        val (networkPath, statePath, silentPeer) = arguments
        WalletClient.fromNetworkBytes(File(networkPath).readBytes(), statePath).use { client ->
            checkCalls(AsyncWalletClient(client))

            // The second update is due in a day, so only a cancellation of the blocked call lets `join` return.
            Follower(client, intervalMs = 86_400_000u).use { follower ->
                val updated = CompletableDeferred<Unit>()
                val job = launch { follower.asFlow().collect { updated.complete(Unit) } }
                updated.await()
                job.cancelAndJoin()
            }
        }
        checkDiscardedResults(networkPath, "$statePath.discarded")
        checkRestoredState(networkPath, "$statePath.restored")
        val listener = SignallingListener()
        WalletClient(networkPath, statePath, WalletOptions(listOf(silentPeer), progressListener = listener)).use { client ->
            val job = launch { error("expected a cancellation, got ${AsyncWalletClient(client).sync()}") }
            listener.started.await()
            job.cancelAndJoin()

            val transaction = "cancelled in Kotlin".toByteArray()
            launch {
                cancel()
                AsyncWalletClient(client).send(transaction)
            }.join()
            checkEqual(listOf(computeTransactionId(transaction) to SendStatus.UNKNOWN), client.listSends().map { it.id to it.status })

            // The blocked thread cannot resume the coroutine, so the cancellation follows the library's result.
            val statuses = mutableListOf<SendStatus>()
            for (timeoutMs in listOf(0u, 60_000u)) {
                val bytes = "timeout $timeoutMs".toByteArray()
                val send =
                    launch(start = CoroutineStart.UNDISPATCHED) {
                        statuses += AsyncWalletClient(client).send(bytes, timeoutMs, isFirstAttempt = true).status
                    }
                Thread.sleep(1000)
                send.cancelAndJoin()
                checkEqual(1 + statuses.size, client.listSends().size)
            }
            checkEqual(listOf(SendStatus.UNKNOWN, SendStatus.UNKNOWN), statuses)

            checkWithdrawalAfterCancellation(client)

            File(statePath).writeText("corrupt")
            check(runCatching { client.listSends() }.exceptionOrNull() is WalletException.StateFile)
        }
        println("passed")
    }
