#!/bin/bash
# reproduction: bug=outage-1 set=release expected=pass
# Runs two *_through_outage.sh scripts against a server of the latest release.
set -eu
for job in compute search_path; do
    SERVER_BINARY=${RELEASE_BINARY:?} bash "$(dirname "$0")/${job}_through_outage.sh" "${1:?usage: $0 NELFS_BINARY}"
done
