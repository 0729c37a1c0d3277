# Call records without keepers

In progress: the measurements are added with the check's results.

## What is left
