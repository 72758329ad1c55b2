//! Generates the Kotlin, Swift and Python source code from the built library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
