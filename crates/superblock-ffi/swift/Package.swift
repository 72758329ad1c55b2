// swift-tools-version: 5.9
// scripts/build-swift-package adds the generated sources and the library.

import PackageDescription

#if os(Linux)
  let library = Target.systemLibrary(name: "SuperblockFFI")
  let linkerSettings: [LinkerSetting] = [
    .linkedLibrary("superblock_ffi"), .unsafeFlags(["-L", Context.packageDirectory + "/Sources/SuperblockFFI"]),
  ]
#else
  let library = Target.binaryTarget(name: "SuperblockFFI", path: "SuperblockFFI.xcframework")
  let linkerSettings: [LinkerSetting] = []
#endif

let package = Package(
  name: "Superblock",
  platforms: [.iOS(.v13), .macOS(.v11)],
  products: [.library(name: "Superblock", targets: ["Superblock"])],
  targets: [library, .target(name: "Superblock", dependencies: ["SuperblockFFI"], linkerSettings: linkerSettings)]
)
