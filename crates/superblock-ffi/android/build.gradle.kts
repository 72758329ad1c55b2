// `gradle assembleRelease` writes build/outputs/aar/superblock-release.aar. It needs Gradle 8.13, the Android
// SDK and NDK, cargo-ndk, and `rustup target add` for each ABI.

plugins {
    id("com.android.library") version "8.11.1"
    kotlin("android") version "2.2.0"
}

val minimumApiLevel = 24
val bindingsDirectory = file("build/bindings")
val librariesDirectory = file("build/jniLibs")

android {
    // The packager requires two segments. The Kotlin package remains `superblock`.
    namespace = "superblock.android"
    compileSdk = 35
    defaultConfig {
        minSdk = minimumApiLevel
        consumerProguardFiles("consumer-rules.pro")
    }
    compileOptions {
        sourceCompatibility = JavaVersion.VERSION_17
        targetCompatibility = JavaVersion.VERSION_17
    }
    sourceSets["main"].java.srcDir(bindingsDirectory.resolve("kotlin"))
    sourceSets["main"].jniLibs.srcDir(librariesDirectory)
}

kotlin { jvmToolchain(17) }

dependencies {
    implementation("net.java.dev.jna:jna:5.17.0@aar")
    api("org.jetbrains.kotlinx:kotlinx-coroutines-core:1.10.2")
}

val generateBindings by tasks.registering(Exec::class) {
    commandLine(file("../scripts/build-bindings").path, bindingsDirectory.path)
}

val buildLibraries by tasks.registering(Exec::class) {
    workingDir = file("..")
    commandLine("cargo", "ndk", "--platform", "$minimumApiLevel", "--output-dir", librariesDirectory.path)
    args(listOf("arm64-v8a", "armeabi-v7a", "x86_64").flatMap { listOf("--target", it) })
    args("build", "--locked", "--release", "--lib")
    // Android 15 has devices with pages of 16 KiB.
    environment("RUSTFLAGS", "-C link-arg=-Wl,-z,max-page-size=16384")
}

tasks.named("preBuild") { dependsOn(generateBindings, buildLibraries) }
