#!/usr/bin/env python3
"""Checks a farm's promises against a history recorded under load and faults."""

import sys

from farm_audit.command import main

sys.exit(main())
