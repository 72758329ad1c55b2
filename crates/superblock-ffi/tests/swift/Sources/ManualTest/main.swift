// scripts/install-bindings appends the notification service extension of docs/wallet.md.

import Superblock

final class NotificationContent {
  var body = "" { didSet { print(body) } }
}

let (networkPath, statePath) = (CommandLine.arguments[1], CommandLine.arguments[2])
let (pushedId, content) = (CommandLine.arguments[3], NotificationContent())
