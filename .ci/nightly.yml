# A GitHub Actions workflow that runs the nightly suite of every protocol crate in a workspace.
# Copy it to .github/workflows/nightly.yml, and adapt `runs-on` and the installation step.
name: Nightly model checking

on:
  schedule:
    - cron: "0 1 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  check:
    # The largest scenario determines the memory that a runner needs. Pavane's own protocols need a
    # larger runner than this one (docs/internals/nightly-suite.md).
    runs-on: ubuntu-latest
    timeout-minutes: 360
    strategy:
      fail-fast: false
      matrix:
        partition: [1, 2, 3, 4]
    env:
      PARTITION: ${{ matrix.partition }}/${{ strategy.job-total }}
    steps:
      - uses: actions/checkout@v4
      # In another repository: cargo install --locked --git URL --rev REVISION pavane-cli
      - name: Install pavane
        run: cargo install --locked --path crates/pavane-cli --target-dir target
      # Unchanged code reuses the passes of the previous night, and resumes its unfinished searches.
      - uses: actions/cache/restore@v4
        with:
          path: results
          key: results-${{ matrix.partition }}-${{ github.run_id }}
          restore-keys: results-${{ matrix.partition }}-
      # A violation (exit code 1) and an incomplete search (exit code 3) both fail the job.
      - name: Explore the scenarios
        run: pavane check --suite nightly --partition "$PARTITION" --results results
      - name: Verify that the scenarios catch their mutations
        run: pavane check --suite nightly --partition "$PARTITION" --results results --mutations
      - uses: actions/cache/save@v4
        if: always()
        with:
          path: results
          key: results-${{ matrix.partition }}-${{ github.run_id }}
      - uses: actions/upload-artifact@v4
        if: always()
        with:
          name: partition-${{ matrix.partition }}
          path: |
            results/*.json
            target/pavane/*/traces/

  merge:
    needs: check
    if: always()
    runs-on: ubuntu-latest
    steps:
      - uses: actions/checkout@v4
      - name: Install pavane
        run: cargo install --locked --path crates/pavane-cli --target-dir target
      - uses: actions/download-artifact@v4
        with:
          path: collected
      - run: pavane check --suite nightly --results collected --merge --junit scenarios.xml
      - run: pavane check --suite nightly --results collected --merge --junit mutations.xml --mutations
        if: always()
      - uses: actions/upload-artifact@v4
        if: always()
        with:
          name: junit
          path: "*.xml"
