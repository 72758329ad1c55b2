"""The benchmark that `scripts/measure-overload` runs."""
