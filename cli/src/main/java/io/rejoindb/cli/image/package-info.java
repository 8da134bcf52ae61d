/** Steps of {@code scripts/build-image.sh} that are written in Java. */
package io.rejoindb.cli.image;
