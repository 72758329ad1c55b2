// swift-tools-version: 6.0
// An app that depends on the package. scripts/check-bindings copies it out of the checkout, with the example.

import PackageDescription

let package = Package(
  name: "App",
  platforms: [.macOS(.v13)],
  dependencies: [.package(path: "../Superblock")],
  targets: ["AsyncTest", "ManualTest", "Measure", "Wallet"].map { .executableTarget(name: $0, dependencies: ["Superblock"]) }
)
