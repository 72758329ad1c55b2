// Runs 1,000 cycles of open, sync, cancel and close, and fails on a leaked thread, descriptor or lock.
// Arguments: NETWORK_FILE STATE_FILE

import superblock.Cancellation
import superblock.Phase
import superblock.ProgressListener
import superblock.SyncProgress
import superblock.WalletClient
import superblock.WalletException
import superblock.WalletOptions
import java.io.File

private class CancellingListener : ProgressListener {
    var cancellation: Cancellation? = null

    override fun onProgress(progress: SyncProgress) {
        if (progress.phase == Phase.CONNECTING) cancellation?.cancel()
    }
}

/** Returns the milliseconds that the binding added to the completed sync. */
private fun runCycle(
    networkPath: String,
    statePath: String,
): Double {
    File(statePath).delete()
    val listener = CancellingListener()
    WalletClient(networkPath, statePath, WalletOptions(progressListener = listener)).use { client ->
        val start = System.nanoTime()
        val result = client.sync()
        val overheadMs = (System.nanoTime() - start) / 1e6 - result.elapsedMs
        checkNotNull(result.verified) { "expected a verified tip, got ${result.undecided}" }
        Cancellation().use { cancellation ->
            listener.cancellation = cancellation
            val error = runCatching { client.sync(cancellation = cancellation) }.exceptionOrNull()
            check(error is WalletException.Cancelled) { "expected Cancelled, got $error" }
        }
        return overheadMs
    }
}

private fun listEntries(path: String): List<File> = checkNotNull(File(path).listFiles()).toList()

/** Counts only the library's threads, because the JVM starts and stops its own at any time. */
private fun countLibraryThreads(): Int =
    listEntries("/proc/self/task").count { task ->
        val name = runCatching { task.resolve("comm").readText() }.getOrDefault("")
        name.startsWith("tokio") || name.startsWith("superblock")
    }

fun main(arguments: Array<String>) {
    val (networkPath, statePath) = arguments
    runCycle(networkPath, statePath)
    val descriptorCount = listEntries("/proc/self/fd").size
    val overheads = List(1000) { runCycle(networkPath, statePath) }.sorted()
    // The JVM opens files of its own for moments, and the kernel lists a joined thread until it has exited.
    val deadline = System.nanoTime() + 60_000_000_000
    while (listEntries("/proc/self/fd").size > descriptorCount || countLibraryThreads() > 0) {
        val counts = "${listEntries("/proc/self/fd").size - descriptorCount} descriptors and ${countLibraryThreads()} threads"
        check(System.nanoTime() < deadline) { "leaked $counts" }
        Thread.sleep(10)
    }
    println("no leak in ${overheads.size} cycles; median binding overhead ${overheads[overheads.size / 2]} ms")
}
