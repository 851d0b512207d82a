# A model of the full size

The calibration is under way.
